/** Gives servers their keys, certificates, ports and files, on one machine or through bundles. */
@NullMarked
package com.lucerna.exchange.launcher.provision;

import org.jspecify.annotations.NullMarked;
