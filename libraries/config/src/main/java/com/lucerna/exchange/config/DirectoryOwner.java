package com.lucerna.exchange.config;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/**
 * The server that a data directory belongs to: the contents of its {@code owner.toml}.
 *
 * @param node the server's name, which for an operator includes its generation and id
 * @param publicKey an operator's signing key, which distinguishes two clusters of one generation; otherwise empty
 */
public record DirectoryOwner(int formatVersion, String exchangeId, long historyId, String node, String publicKey) {
    public static final String FILE_NAME = "owner.toml";

    /** The checksum distinguishes a damaged file from that of another server. */
    record Content(long checksum, DirectoryOwner owner) {}

    public DirectoryOwner {
        ConfigChecks.checkFormatVersion(formatVersion);
    }

    public static DirectoryOwner describeOperator(Deployment deployment, ClusterConfig cluster, int operatorId) {
        return describeNode(
                deployment,
                Deployment.getOperatorName(cluster.generation(), operatorId),
                cluster.getOperator(operatorId).publicKey());
    }

    /** Describes a server that is no operator. */
    public static DirectoryOwner describeServer(Deployment deployment, String nodeName) {
        return describeNode(deployment, nodeName, "");
    }

    private static DirectoryOwner describeNode(Deployment deployment, String nodeName, String publicKey) {
        PendingRestore.checkAbsent(deployment);
        return new DirectoryOwner(
                Deployment.FORMAT_VERSION,
                deployment.exchange().exchangeId(),
                ExchangeHistory.loadHistory(deployment).historyId(),
                nodeName,
                publicKey);
    }

    /** Returns nothing for a damaged file too, so that a server can repair its disk. */
    public static Optional<DirectoryOwner> findOwner(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        String cause = "its checksum fails";
        try {
            Content content = TomlFiles.read(file, Content.class);
            if (content.equals(content.owner().createContent())) {
                return Optional.of(content.owner());
            }
        } catch (UserInputException e) {
            cause = String.valueOf(e.getMessage());
        }
        LoggerFactory.getLogger(DirectoryOwner.class).warn("ignoring the damaged file={}: {}", file, cause);
        return Optional.empty();
    }

    private Content createContent() {
        var checksum = new CRC32C();
        checksum.update(formatOwnerId().getBytes(StandardCharsets.UTF_8));
        return new Content(checksum.getValue(), this);
    }

    public DirectoryOwner withHistoryId(long newHistoryId) {
        return new DirectoryOwner(formatVersion, exchangeId, newHistoryId, node, publicKey);
    }

    /** Returns the text that log segments are tagged with. It is part of their format. */
    public String formatOwnerId() {
        return exchangeId + "/" + historyId + "/" + node + "/" + publicKey;
    }

    /** Throws if {@code directory} has another owner. It changes nothing. */
    public void checkDirectory(Path directory) {
        DirectoryOwner actual = findOwner(directory).orElse(this);
        if (!actual.equals(this)) {
            throw new UserInputException("directory=" + directory + " belongs to " + actual + ", but this server has "
                    + this + "; attach the right disk, or give the server an empty directory");
        }
    }

    /** As {@link #checkDirectory}, and records this owner in a directory that has none. */
    public void claimDirectory(Path directory) {
        checkDirectory(directory);
        if (findOwner(directory).isEmpty()) {
            TomlFiles.write(directory.resolve(FILE_NAME), createContent());
        }
    }

    @Override
    public String toString() {
        return "exchange_id=" + exchangeId + " history_id=" + historyId + " node=" + node
                + (publicKey.isEmpty() ? "" : " public_key=" + publicKey);
    }
}
