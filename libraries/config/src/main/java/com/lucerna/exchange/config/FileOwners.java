package com.lucerna.exchange.config;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Gives the files that a command creates as root to the owner of their directory, which the servers run as. */
public final class FileOwners {
    private static final int ROOT_ID = 0;
    private static final List<String> SERVER_DIRECTORY_NAMES = List.of("data", "snapshots", "logs", "run");

    private FileOwners() {}

    /** Applies {@link #copyOwner} from the directory of {@code path}, if that is in a deployment of another user. */
    public static void inheritOwner(Path path) throws IOException {
        Path parent = requireNonNull(path.toAbsolutePath().getParent());
        for (Path ancestor = parent; ancestor != null; ancestor = ancestor.getParent()) {
            if (isDeploymentOfAnotherUser(ancestor)) {
                copyOwner(parent, path);
                return;
            }
        }
    }

    /** A deployment that root creates stays its own, with its secrets, whoever owns the directory around it. */
    private static boolean isDeploymentOfAnotherUser(Path directory) throws IOException {
        return isRootProcess()
                && Deployment.isInitialized(directory)
                && !Files.getAttribute(Deployment.getExchangeFile(directory), "unix:uid")
                        .equals(ROOT_ID);
    }

    /** Does nothing unless root owns {@code path} and runs this process. It follows no symbolic or hard link there. */
    public static void copyOwner(Path source, Path path) throws IOException {
        Map<String, Object> owner = Files.readAttributes(source, "unix:uid,gid");
        Map<String, Object> attributes = Files.readAttributes(path, "unix:uid,nlink,isDirectory", NOFOLLOW_LINKS);
        if (!Integer.valueOf(ROOT_ID).equals(owner.get("uid"))
                && Integer.valueOf(ROOT_ID).equals(attributes.get("uid"))
                && (Boolean.TRUE.equals(attributes.get("isDirectory"))
                        || Integer.valueOf(1).equals(attributes.get("nlink")))
                && isRootProcess()) {
            Files.setAttribute(path, "unix:gid", owner.get("gid"), NOFOLLOW_LINKS);
            Files.setAttribute(path, "unix:uid", owner.get("uid"), NOFOLLOW_LINKS);
        }
    }

    private static boolean isRootProcess() {
        return new UnixSystem().getUid() == ROOT_ID;
    }

    /** Applies {@link #inheritOwner} to everything that servers write in a deployment. The keys keep their owners. */
    public static void inheritServerFileOwners(Path deploymentDirectory) throws IOException {
        if (isDeploymentOfAnotherUser(deploymentDirectory)) {
            for (String name : SERVER_DIRECTORY_NAMES) {
                inheritOwnerRecursively(deploymentDirectory.resolve(name), 2);
            }
        }
    }

    /** In the first {@code linkDepth} levels, a link may lead to another volume, whose directory keeps its owner. */
    private static void inheritOwnerRecursively(Path path, int linkDepth) throws IOException {
        try {
            inheritOwner(path);
            if (linkDepth > 0 ? Files.isDirectory(path) : Files.isDirectory(path, NOFOLLOW_LINKS)) {
                try (Stream<Path> children = Files.list(path)) {
                    for (Path child : children.toList()) {
                        inheritOwnerRecursively(child, linkDepth - 1);
                    }
                }
            }
        } catch (NoSuchFileException _) {
            // A running server has deleted it.
        }
    }
}
