package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.InputRejection;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The signatures of {@link InputRejection}s, one in each file of a directory, which operators on separate hosts copy to each other. */
record RejectionSignatures(Deployment deployment) {
    private static final String SUFFIX = ".signature";

    Path getDirectory() {
        return deployment.directory().resolve("rejected-inputs");
    }

    void signRejection(InputRejection rejection, Node operator) {
        var writer = new CanonicalWriter();
        rejection.writeTo(writer);
        MemberSignature.signStatement(
                        operator.id(), DeploymentIdentities.loadSigningKey(deployment, operator.getName()), rejection)
                .writeTo(writer);
        DurableFiles.replaceFile(
                getDirectory()
                        .resolve(rejection.position() + "-" + rejection.term() + "-" + operator.getName() + SUFFIX),
                HexFormat.of().formatHex(writer.toBytes()) + "\n",
                DurableFiles.Access.PUBLIC);
    }

    /** Returns whether a majority of its generation has signed {@code rejection}. */
    boolean isCertified(InputRejection rejection) {
        ClusterDescription cluster =
                DeploymentIdentities.describeCluster(deployment.loadCluster(rejection.generation()));
        Set<Integer> signerIds = new HashSet<>();
        for (Path file : listFiles()) {
            try {
                var reader = new CanonicalReader(
                        HexFormat.of().parseHex(TomlFiles.readText(file).strip()));
                InputRejection signed = InputRejection.readFrom(reader);
                MemberSignature signature = MemberSignature.readFrom(reader);
                if (signed.equals(rejection) && cluster.verifySignature(rejection, signature)) {
                    signerIds.add(signature.memberId());
                }
            } catch (IllegalArgumentException e) {
                throw new UserInputException("file=" + file + " is no signature of a rejection: " + e.getMessage(), e);
            }
        }
        return signerIds.size() >= cluster.getMajorityCount();
    }

    private List<Path> listFiles() {
        try (Stream<Path> files = Files.list(getDirectory())) {
            return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list directory=" + getDirectory(), e);
        }
    }
}
