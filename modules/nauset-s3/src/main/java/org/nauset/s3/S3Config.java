package org.nauset.s3;

import com.google.common.net.InetAddresses;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigFile;

/**
 * The settings of an object store.
 *
 * @param endpoint the scheme, host and port that receive every request
 * @param keyPrefix empty, or ends with a slash
 * @param credentialsFile TOML with access_key_id and secret_access_key
 */
public record S3Config(URI endpoint, String bucket, String keyPrefix, String region, Path credentialsFile) {
    private static final String URL_KEY = "archive_url";
    private static final String REGION_KEY = "archive_region";
    private static final String CREDENTIALS_KEY = "archive_credentials_file";

    /** The SDK derives other hosts from a bucket name with two hyphens, or from an ARN. */
    private static final Pattern PATH_PATTERN =
            Pattern.compile("/((?![^/]*--)[a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/\\w[\\w.-]*)*)/?");

    private static final Pattern REGION_PATTERN = Pattern.compile("[A-Za-z0-9-]{1,63}");

    /** Returns null if config has no archive_url. */
    public static @Nullable S3Config read(ConfigFile config) {
        if (!config.hasKey(URL_KEY)) {
            for (String key : new String[] {REGION_KEY, CREDENTIALS_KEY}) {
                if (config.hasKey(key)) {
                    throw config.createError(key, "has no effect without " + URL_KEY);
                }
            }
            return null;
        }
        URI url = parseUrl(config);
        Matcher path = PATH_PATTERN.matcher(url.getRawPath());
        if (!path.matches()) {
            throw config.createError(
                    URL_KEY, "has an invalid bucket or prefix; expected https://HOST[:PORT]/BUCKET[/PREFIX]");
        }
        String region = config.getString(REGION_KEY, "us-east-1");
        if (!REGION_PATTERN.matcher(region).matches()) {
            throw config.createError(REGION_KEY, "is invalid; expected a name like eu-central-1");
        }
        return new S3Config(
                URI.create(url.getScheme() + "://" + url.getRawAuthority()),
                path.group(1),
                (path.group(2) + "/").substring(1),
                region,
                config.getPath(CREDENTIALS_KEY));
    }

    public String formatUrl() {
        return endpoint + "/" + bucket + "/" + keyPrefix;
    }

    /** No message quotes the URL, which may hold a password. */
    private static URI parseUrl(ConfigFile config) {
        URI url;
        try {
            url = new URI(config.getString(URL_KEY));
        } catch (URISyntaxException exception) {
            throw config.createError(URL_KEY, "is not a URL: " + exception.getReason());
        }
        if (url.getHost() == null
                || url.getPort() > 0xFFFF
                || !("https".equals(url.getScheme()) || "http".equals(url.getScheme()))
                || url.getRawUserInfo() != null
                || url.getRawQuery() != null
                || url.getRawFragment() != null) {
            throw config.createError(URL_KEY, "is invalid; expected https://HOST[:PORT]/BUCKET[/PREFIX]");
        }
        if (url.getScheme().equals("http") && !isLoopbackHost(url.getHost())) {
            throw config.createError(URL_KEY, "would send payloads unencrypted; expected https, or a loopback address");
        }
        return url;
    }

    private static boolean isLoopbackHost(String host) {
        return host.equals("localhost")
                || (InetAddresses.isUriInetAddress(host)
                        && InetAddresses.forUriString(host).isLoopbackAddress());
    }
}
