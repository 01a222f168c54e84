package com.lucerna.exchange.transport;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The root of trust of one exchange. It issues ECDSA P-256 certificates whose subject is a {@link PeerIdentity}. */
public record CertificateAuthority(PemCertificate root) {
    private static final X500Principal SUBJECT = new X500Principal("CN=Lucerna exchange authority");
    private static final Duration VALIDITY = Duration.ofDays(3650);
    /** Lets a host whose clock is behind accept a new certificate. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final int SERIAL_NUMBER_BITS = 127;

    public static CertificateAuthority generate() {
        try {
            KeyPair keyPair = generateKeyPair();
            X509v3CertificateBuilder builder = createBuilder(SUBJECT, keyPair)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            return new CertificateAuthority(sign(builder, keyPair, keyPair.getPrivate()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot generate a certificate authority", e);
        }
    }

    /** Issues a certificate. {@code hosts} are the names and addresses under which HTTPS clients reach its holder. */
    public PemCertificate issueCertificate(PeerIdentity identity, List<String> hosts) {
        try {
            KeyPair keyPair = generateKeyPair();
            var rootCertificate = (X509CertificateHolder) parsePem(root.certificate());
            X509v3CertificateBuilder builder = createBuilder(CertificateSubjects.createSubject(identity), keyPair)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(rootCertificate.getSubjectPublicKeyInfo()));
            if (!hosts.isEmpty()) {
                GeneralName[] names = hosts.stream()
                        .distinct()
                        .map(CertificateAuthority::createHostName)
                        .toArray(GeneralName[]::new);
                builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            }
            var keyInfo = (PrivateKeyInfo) parsePem(root.privateKey());
            return sign(
                    builder,
                    keyPair,
                    KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(keyInfo.getEncoded())));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue a certificate for " + identity, e);
        }
    }

    /** Issues credentials that exist only in memory. */
    public TlsCredentials issueCredentials(PeerIdentity identity) {
        return new TlsCredentials(root.certificate(), issueCertificate(identity, List.of()));
    }

    public TlsCredentials createClientCredentials() {
        return new TlsCredentials(root.certificate(), null);
    }

    private static GeneralName createHostName(String host) {
        boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(X500Principal subject, KeyPair keyPair)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        SUBJECT,
                        new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()).add(BigInteger.ONE),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        keyPair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keyPair.getPublic()));
    }

    private static PemCertificate sign(X509v3CertificateBuilder builder, KeyPair keyPair, PrivateKey issuerKey)
            throws IOException, OperatorCreationException {
        X509CertificateHolder certificate =
                builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
        return new PemCertificate(formatPem(certificate), formatPem(new JcaPKCS8Generator(keyPair.getPrivate(), null)));
    }

    private static String formatPem(Object object) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }

    private static Object parsePem(String text) throws IOException {
        try (var parser = new PEMParser(new StringReader(text))) {
            Object object = parser.readObject();
            if (object == null) {
                throw new IOException("the authority's certificate or key is not PEM text");
            }
            return object;
        }
    }
}
