package com.lucerna.exchange.transport;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;

/** Encodes an identity as the certificate subject {@code CN=<role>-<generation>-<id>}. */
public final class CertificateSubjects {
    private static final Pattern SUBJECT =
            Pattern.compile("CN=(operator|gateway|registry|administrator|archive)-([0-9]{1,9})-([0-9]{1,9})");

    private CertificateSubjects() {}

    public static X500Principal createSubject(PeerIdentity identity) {
        return new X500Principal("CN=" + identity.formatCommonName());
    }

    public static PeerIdentity parseSubject(X500Principal subject) throws SSLException {
        Matcher matcher = SUBJECT.matcher(subject.getName());
        if (!matcher.matches()) {
            throw new SSLException("the certificate names no role: subject=" + subject.getName());
        }
        return new PeerIdentity(
                PeerIdentity.Role.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
                Integer.parseInt(matcher.group(2)),
                Integer.parseInt(matcher.group(3)));
    }
}
