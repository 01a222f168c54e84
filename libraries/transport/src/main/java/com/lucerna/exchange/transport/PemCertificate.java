package com.lucerna.exchange.transport;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An X.509 certificate and its PKCS #8 private key, both in PEM encoding. */
public record PemCertificate(String certificate, String privateKey) {
    public static PemCertificate load(Path certificateFile, Path keyFile) {
        return new PemCertificate(readText(certificateFile), readText(keyFile));
    }

    /** Creates both files, which must not exist. Only the owner may read the key. */
    public void save(Path certificateFile, Path keyFile) {
        SecretFiles.createPrivateFile(keyFile, privateKey);
        DurableFiles.createFile(certificateFile, certificate, DurableFiles.Access.PUBLIC);
    }

    /** Leaves out the key, so that it cannot reach a log. */
    @Override
    public String toString() {
        return certificate;
    }

    public static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UserInputException("cannot read " + file + ": " + e, e);
        }
    }
}
