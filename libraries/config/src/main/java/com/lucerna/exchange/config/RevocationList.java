package com.lucerna.exchange.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The certificates that an authority has revoked. It follows the authority's file and, on a server, the manifest. It only grows, so a missing, damaged or
 * older file makes no certificate valid again. Thread-safe.
 */
public final class RevocationList {
    /** The period at which the owner of open connections calls {@link #startRefresh()} and checks their peers. */
    public static final long CHECK_PERIOD_MS = 500;

    private static final System.Logger LOGGER = System.getLogger(RevocationList.class.getName());
    private static final Executor REFRESH_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("revocation-list").daemon().factory());

    private final PublicKey authorityKey;
    private final @Nullable Path authorityFile;
    private final Set<BigInteger> serialNumbers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isRefreshing = new AtomicBoolean();
    private final @Nullable ManifestReloader manifestReloader;
    private volatile String lastText;
    private volatile @Nullable DeploymentManifest appliedManifest;

    RevocationList(
            PublicKey authorityKey,
            String authorityText,
            @Nullable Path authorityFile,
            @Nullable ManifestReloader manifestReloader)
            throws GeneralSecurityException {
        this.manifestReloader = manifestReloader;
        this.authorityKey = authorityKey;
        this.authorityFile = authorityFile;
        addEntries(authorityText);
        lastText = authorityText;
        if (manifestReloader != null) {
            addEntries(manifestReloader.getManifest());
        }
    }

    private void addEntries(DeploymentManifest manifest) {
        manifest.revokedCertificates().forEach(serialNumber -> serialNumbers.add(new BigInteger(serialNumber, 16)));
        appliedManifest = manifest;
    }

    /** Returns a server's latest manifest, all of whose revocations this list has. It does not block. */
    public Optional<DeploymentManifest> findManifest() {
        return Optional.ofNullable(appliedManifest);
    }

    private void addEntries(String authorityText) throws GeneralSecurityException {
        int listIndex = authorityText.indexOf(AuthorityTrustManager.REVOCATION_LIST_START);
        if (listIndex < 0) {
            return;
        }
        var list = (X509CRL) CertificateFactory.getInstance("X.509")
                .generateCRL(new ByteArrayInputStream(
                        authorityText.substring(listIndex).getBytes(US_ASCII)));
        list.verify(authorityKey);
        Set<? extends X509CRLEntry> entries = Objects.requireNonNullElse(list.getRevokedCertificates(), Set.of());
        entries.forEach(entry -> serialNumbers.add(entry.getSerialNumber()));
    }

    /** Adds the entries that the files have now. */
    public void refreshEntries() {
        if (manifestReloader != null) {
            synchronized (manifestReloader) {
                addEntries(manifestReloader.reloadManifest());
            }
        }
        if (authorityFile == null) {
            return;
        }
        String text = lastText;
        try {
            String fileText = Files.readString(authorityFile);
            if (!fileText.equals(text)) {
                text = fileText;
                addEntries(text);
                lastText = text;
            }
        } catch (IOException e) {
            LOGGER.log(Level.DEBUG, "cannot read authorityFile=" + authorityFile, e);
        } catch (GeneralSecurityException e) {
            lastText = text;
            LOGGER.log(Level.WARNING, "ignoring the revocation list in authorityFile=" + authorityFile + ": " + e);
        }
    }

    /** Reads the authority's file on another thread, so that a stalled disk does not block the caller. */
    public void startRefresh() {
        if (authorityFile != null && isRefreshing.compareAndSet(false, true)) {
            REFRESH_EXECUTOR.execute(() -> {
                try {
                    refreshEntries();
                } finally {
                    isRefreshing.set(false);
                }
            });
        }
    }

    public boolean isRevoked(X509Certificate certificate) {
        return serialNumbers.contains(certificate.getSerialNumber());
    }

    public boolean containsAll(RevocationList other) {
        return serialNumbers.containsAll(other.serialNumbers);
    }

    public int getEntryCount() {
        return serialNumbers.size();
    }
}
