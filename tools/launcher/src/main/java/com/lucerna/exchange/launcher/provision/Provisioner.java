package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.Node;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where new servers get their keys and ports. One instance serves one command. */
public interface Provisioner {
    /** Returns the provisioner for the {@code NAME.pub} files in {@code publicKeyDirectory}, or else for this machine. */
    static Provisioner createProvisioner(@Nullable Path publicKeyDirectory) {
        return publicKeyDirectory == null ? new LocalProvisioner() : new RemoteProvisioner(publicKeyDirectory);
    }

    /** Throws unless it can provision {@code node} on {@code host}. It writes nothing. */
    void checkNode(Node node, String host, String registryHost);

    /** Returns an operator's public signing key. It writes nothing. */
    String getVerifyingKey(Node operator);

    /** Returns whether a server's ports depend on its kind, rather than follow those of the previous server. */
    boolean hasFixedPorts();

    /** Writes what the administrator's directory holds of {@code node}. */
    void provisionNode(Deployment deployment, Node node, String host);

    /** Throws unless it has a TLS key for the existing {@code node} that differs from the certified one, or {@code mayKeepKey}. It writes nothing. */
    void checkNewKey(Deployment deployment, Node node, boolean mayKeepKey);

    /** Certifies a new TLS key of {@code node} in place of the one that the manifest revokes. It can be repeated after a crash. */
    void replaceKey(Deployment deployment, Node node, String host);
}
