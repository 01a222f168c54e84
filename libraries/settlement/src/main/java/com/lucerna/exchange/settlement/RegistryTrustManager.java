package com.lucerna.exchange.settlement;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509TrustManager;

/**
 * Requires the registry's role in a server's certificate, because the authority also certifies gateways and operators,
 * which may share its host. The JDK adds the check of the host name to a trust manager of this type.
 */
record RegistryTrustManager(X509TrustManager authority) implements X509TrustManager {
    private static final String REGISTRY_SUBJECT = "CN=registry-0-0";

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkServerTrusted(chain, authType);
        String subject = chain[0].getSubjectX500Principal().getName();
        if (!subject.equals(REGISTRY_SUBJECT)) {
            throw new CertificateException("the server has subject=" + subject + ", expected=" + REGISTRY_SUBJECT);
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
