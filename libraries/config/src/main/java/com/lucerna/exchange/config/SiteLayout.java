package com.lucerna.exchange.config;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The site of each host. A site is a group of hosts that can fail together.
 * A layout with several sites promises that the exchange survives the loss of any one.
 */
public record SiteLayout(List<HostSite> hosts) {
    public static final SiteLayout NONE = new SiteLayout(List.of());

    /** One host and its site. */
    public record HostSite(String host, String site) {
        public HostSite {
            ConfigChecks.checkHost(host);
            ConfigChecks.checkPattern("site", site, "[A-Za-z0-9_.-]{1,32}");
        }
    }

    public SiteLayout {

        hosts = List.copyOf(hosts);
        Set<String> seenHosts = new HashSet<>();
        for (HostSite entry : hosts) {
            if (!seenHosts.add(entry.host())) {
                throw new IllegalArgumentException("host=" + entry.host() + " is assigned to a site twice");
            }
        }
    }

    /** Returns the layout in which {@code entries} replace those of the same hosts. */
    public SiteLayout assignHosts(List<HostSite> entries) {
        List<String> assignedHosts = entries.stream().map(HostSite::host).toList();
        return new SiteLayout(Stream.concat(
                        hosts.stream().filter(entry -> !assignedHosts.contains(entry.host())), entries.stream())
                .toList());
    }

    public List<String> listSites() {
        return hosts.stream().map(HostSite::site).distinct().sorted().toList();
    }

    /** Throws unless {@code site} is empty or one of the sites. */
    public void checkPreferredSite(String site) {
        if (!site.isEmpty() && !listSites().contains(site)) {
            throw new IllegalArgumentException("preferred_site=" + site + " is none of sites=" + listSites());
        }
    }

    public Optional<String> findSite(String host) {
        return hosts.stream()
                .filter(entry -> entry.host().equals(host))
                .map(HostSite::site)
                .findFirst();
    }

    /** Returns the first {@code maxCount} of {@code candidates} that share no site. With under two sites, they share no host. */
    public List<String> chooseHosts(List<String> candidates, int maxCount) {
        SiteLayout layout = listSites().size() > 1 ? this : NONE;
        Set<String> usedSites = new HashSet<>();
        return candidates.stream()
                .filter(host -> usedSites.add(layout.findSite(host).orElse(host)))
                .limit(maxCount)
                .toList();
    }

    /** Throws unless a majority of {@code serverHosts} survives the loss of any site. {@code role} is a plural noun. */
    public void checkMajority(String role, List<String> serverHosts) {
        checkSurvivors(role, serverHosts, serverHosts.size() / 2 + 1);
    }

    /** Throws unless each of {@code serverHosts} has a site, and {@code minCount} of them survive the loss of any site. */
    public void checkSurvivors(String role, List<String> serverHosts, int minCount) {
        if (hosts.isEmpty()) {
            return;
        }
        List<String> serverSites = serverHosts.stream()
                .map(host -> findSite(host)
                        .orElseThrow(() -> new UserInputException("host=" + host + " of the " + role
                                + " has no site; pass --site NAME=" + host
                                + " to this command or to 'lucerna cluster set-sites'")))
                .toList();
        List<String> sites = listSites();
        for (String site : sites) {
            long survivorCount =
                    serverSites.stream().filter(other -> !other.equals(site)).count();
            if (sites.size() > 1 && survivorCount < minCount) {
                throw new UserInputException("the loss of site=" + site + " would leave " + survivorCount + " of "
                        + serverHosts.size() + " " + role + ", but the exchange needs " + minCount
                        + "; spread them over the sites, or declare only one site");
            }
        }
    }
}
