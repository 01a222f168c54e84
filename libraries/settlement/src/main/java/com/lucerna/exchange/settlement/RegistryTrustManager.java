package com.lucerna.exchange.settlement;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/**
 * Requires a replica's subject in a server's certificate, because the authority also certifies gateways and operators,
 * which may share its host. The JDK adds the check of the host name to a trust manager of this type.
 */
record RegistryTrustManager(X509TrustManager authority, List<X500Principal> expectedSubjects)
        implements X509TrustManager {

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkServerTrusted(chain, authType);
        X500Principal subject = chain[0].getSubjectX500Principal();
        if (!expectedSubjects.contains(subject)) {
            throw new CertificateException("the server has subject=" + subject + ", expected=" + expectedSubjects);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("this trust manager is for clients only");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authority.getAcceptedIssuers();
    }
}
