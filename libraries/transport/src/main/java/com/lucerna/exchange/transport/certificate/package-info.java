/** Issues and checks the servers' certificates. Issuing needs Bouncy Castle on the class path. */
@NullMarked
package com.lucerna.exchange.transport.certificate;

import org.jspecify.annotations.NullMarked;
