package com.lucerna.exchange.settlement;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509TrustManager;

/**
 * Requires one subject in a server's certificate, because the authority also certifies gateways and operators,
 * which may share its host. The JDK adds the check of the host name to a trust manager of this type.
 */
record RegistryTrustManager(X509TrustManager authority, String expectedSubject) implements X509TrustManager {

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkServerTrusted(chain, authType);
        String subject = chain[0].getSubjectX500Principal().getName();
        if (!subject.equals(expectedSubject)) {
            throw new CertificateException("the server has subject=" + subject + ", expected=" + expectedSubject);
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
