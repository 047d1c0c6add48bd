package org.nauset.admin.cluster;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;

/** A text file with one host name or IP address per line. Blank lines and text after {@code #} are ignored. */
public final class HostsFile {
    /** 256 validators with names of 253 characters, and as much again for comments. */
    private static final int MAX_FILE_SIZE_BYTES = 128 << 10;

    private HostsFile() {}

    public static List<String> read(Path file) {
        List<String> lines =
                TextFiles.readText(file, MAX_FILE_SIZE_BYTES).lines().toList();
        List<String> hosts = new ArrayList<>();
        for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
            String host = lines.get(lineIndex).replaceFirst("#.*", "").strip();
            if (InetAddresses.isInetAddress(host) || InternetDomainName.isValid(host)) {
                hosts.add(host);
            } else if (!host.isEmpty()) {
                throw new ConfigException(
                        file,
                        "line %s has host=\"%s\"; expected one host name or IP address, without a port"
                                .formatted(lineIndex + 1, host));
            }
        }
        if (hosts.isEmpty()) {
            throw new ConfigException(file, "the file lists no host");
        }
        return hosts;
    }
}
