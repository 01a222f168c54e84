package com.lucerna.exchange.transport.certificate;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.transport.CertificateSubjects;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.PemCertificate;
import com.lucerna.exchange.transport.TlsCredentials;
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
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The root of trust of one exchange. It issues ECDSA P-256 certificates whose subject is a {@link PeerIdentity}. */
public record CertificateAuthority(PemCertificate root) {
    private static final X500Principal SUBJECT = new X500Principal("CN=Lucerna exchange authority");
    private static final Duration VALIDITY = Duration.ofDays(3650);
    /** Lets a host whose clock is behind accept a new certificate. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final int SERIAL_NUMBER_BITS = 127;

    public static CertificateAuthority load(Deployment deployment) {
        return new CertificateAuthority(
                PemCertificate.load(deployment.getAuthorityCertificateFile(), deployment.getAuthorityKeyFile()));
    }

    public static CertificateAuthority generate() {
        try {
            KeyPair keyPair = generateKeyPair();
            X509v3CertificateBuilder builder = createBuilder(SUBJECT, keyPair.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            return new CertificateAuthority(
                    new PemCertificate(signCertificate(builder, keyPair.getPrivate()), formatPrivateKey(keyPair)));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot generate a certificate authority", e);
        }
    }

    /** A TLS key: the base64 of its X.509 public part, and its private part in PEM encoding. */
    public record TlsKey(String publicKey, String privateKey) {
        public static TlsKey generateKey() {
            try {
                KeyPair keyPair = generateKeyPair();
                return new TlsKey(PinnedKeys.encodeKey(keyPair.getPublic()), formatPrivateKey(keyPair));
            } catch (GeneralSecurityException | IOException e) {
                throw new IllegalStateException("cannot generate a TLS key", e);
            }
        }

        public static PublicKey decodePublicKey(String publicKey) {
            try {
                return KeyFactory.getInstance("EC")
                        .generatePublic(
                                new X509EncodedKeySpec(Base64.getDecoder().decode(publicKey)));
            } catch (GeneralSecurityException | IllegalArgumentException e) {
                throw new IllegalArgumentException("the TLS key is not the base64 of an elliptic-curve public key", e);
            }
        }

        /** Leaves out the private part, so that it cannot reach a log. */
        @Override
        public String toString() {
            return publicKey;
        }
    }

    /** Issues a certificate for a new key. */
    public PemCertificate issueCertificate(PeerIdentity identity, List<String> hosts) {
        TlsKey key = TlsKey.generateKey();
        return new PemCertificate(certifyKey(identity, hosts, key.publicKey()), key.privateKey());
    }

    /** Returns a certificate. {@code hosts} are the names and addresses under which HTTPS clients reach its holder. */
    public String certifyKey(PeerIdentity identity, List<String> hosts, String publicKey) {
        try {
            var rootCertificate = (X509CertificateHolder) parsePem(root.certificate());
            X509v3CertificateBuilder builder = createBuilder(
                            CertificateSubjects.createSubject(identity), TlsKey.decodePublicKey(publicKey))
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
            return signCertificate(builder, root.parsePrivateKey());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue a certificate for " + identity, e);
        }
    }

    /** Issues a certificate with a new key, and with the subject and hosts of {@code certificate}. */
    public PemCertificate reissueCertificate(String certificate) {
        try {
            X509Certificate original =
                    new JcaX509CertificateConverter().getCertificate((X509CertificateHolder) parsePem(certificate));
            Collection<List<?>> hosts = Objects.requireNonNullElse(original.getSubjectAlternativeNames(), List.of());
            return issueCertificate(
                    CertificateSubjects.parseSubject(original.getSubjectX500Principal()),
                    hosts.stream()
                            .map(typeAndName -> (String) typeAndName.getLast())
                            .toList());
        } catch (GeneralSecurityException | IOException | ClassCastException e) {
            throw new UserInputException("cannot reissue the certificate: " + e.getMessage(), e);
        }
    }

    /** Returns this authority with {@code certificate} added to the revocation list that follows its own certificate. */
    public CertificateAuthority revokeCertificate(String certificate) {
        try {
            var rootCertificate = (X509CertificateHolder) parsePem(root.certificate());
            BigInteger serialNumber = ((X509CertificateHolder) parsePem(certificate)).getSerialNumber();
            Date revocationTime = Date.from(Instant.now().minus(BACKDATING));
            var builder = new X509v2CRLBuilder(rootCertificate.getSubject(), revocationTime)
                    .setNextUpdate(rootCertificate.getNotAfter())
                    .addCRLEntry(serialNumber, revocationTime, CRLReason.keyCompromise);
            int listIndex = root.certificate().indexOf(AuthorityTrustManager.REVOCATION_LIST_START);
            if (listIndex >= 0) {
                var previousList = (X509CRLHolder) parsePem(root.certificate().substring(listIndex));
                if (previousList.getRevokedCertificate(serialNumber) != null) {
                    return this;
                }
                builder.addCRL(previousList);
            }
            String text = formatPem(rootCertificate) + formatPem(builder.build(createSigner(root.parsePrivateKey())));
            return new CertificateAuthority(new PemCertificate(text, root.privateKey()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException | ClassCastException e) {
            throw new UserInputException("cannot revoke the certificate: " + e.getMessage(), e);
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

    private static X509v3CertificateBuilder createBuilder(X500Principal subject, PublicKey publicKey)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        SUBJECT,
                        new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()).add(BigInteger.ONE),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws IOException, OperatorCreationException {
        return formatPem(builder.build(createSigner(issuerKey)));
    }

    private static String formatPrivateKey(KeyPair keyPair) throws IOException {
        return formatPem(new JcaPKCS8Generator(keyPair.getPrivate(), null));
    }

    private static ContentSigner createSigner(PrivateKey key) throws OperatorCreationException {
        return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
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
                throw new IOException("a certificate or key is not PEM text");
            }
            return object;
        }
    }
}
