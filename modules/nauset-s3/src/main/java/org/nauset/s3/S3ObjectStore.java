package org.nauset.s3;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.TextFiles;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectStore;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * An S3 bucket with static credentials. Every setting that the SDK would take from the environment, a profile or instance metadata
 * is explicit, and the only source of connections refuses any host but the endpoint. It follows no redirect and uses no proxy.
 */
public final class S3ObjectStore implements ObjectStore {
    /**
     * @param baseTimeout the store may respond only when it has replicated the object
     * @param maxSingleBytes a larger object is uploaded in parts, because AWS refuses a PUT of over 5 GiB
     * @param partBytes held in memory. 10,000 parts must cover the largest file, of 64 GiB.
     */
    record UploadLimits(Duration baseTimeout, Duration timeoutPerMebibyte, long maxSingleBytes, int partBytes) {
        static final UploadLimits DEFAULT =
                new UploadLimits(Duration.ofSeconds(60), Duration.ofSeconds(1), 1L << 30, 16 << 20);

        Duration computeTimeout(long sizeBytes) {
            return baseTimeout.plus(timeoutPerMebibyte.multipliedBy(sizeBytes >> 20));
        }
    }

    /** For a connection, each read from it, and a whole GET of one frame that has the link to itself. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** Up to about 20 frames share the link: 16 read-aheads, and those that callers wait for. */
    private static final Duration MAX_READ_DURATION = REQUEST_TIMEOUT.multipliedBy(20);

    /** A frame table or a probe, which meets REQUEST_TIMEOUT also on a shared link. */
    private static final int MAX_SMALL_READ_BYTES = 16 << 10;

    private static final int MAX_ATTEMPT_COUNT = 2;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    /** A subdirectory has 20,000 objects. */
    private static final int MAX_LISTED_COUNT = 100_000;

    private static final int MAX_PAGE_COUNT = 1000;

    private final S3Config config;
    private final UploadLimits uploadLimits;

    /** One instance, because only connections of the same factory are reused. */
    private final Supplier<SSLSocketFactory> socketFactory;

    /** Loading the SDK takes about a second, which the first caller pays, and not a validator's start. */
    private final Supplier<S3Client> client = Suppliers.memoize(() -> createClient(REQUEST_TIMEOUT));

    private final Supplier<S3Client> uploadClient;

    private final Supplier<AwsCredentials> credentials;
    private final SharedLinkTimer readTimer = new SharedLinkTimer(REQUEST_TIMEOUT);

    /** Each part has its own baseTimeout, so parts pass a link that is too slow for timeoutPerMebibyte. */
    private volatile boolean hasUploadTimedOut;

    /** Checks the credentials file. It is read again every ten seconds, so a rotation needs no restart. */
    public S3ObjectStore(S3Config config) {
        this(config, UploadLimits.DEFAULT, HttpsURLConnection::getDefaultSSLSocketFactory);
    }

    S3ObjectStore(S3Config config, UploadLimits uploadLimits, Supplier<SSLSocketFactory> tlsFactory) {
        this.config = config;
        this.uploadLimits = uploadLimits;
        socketFactory = Suppliers.memoize(() -> new AbortableSocketFactory(tlsFactory.get()));
        uploadClient = Suppliers.memoize(() -> createClient(uploadLimits.baseTimeout()));
        credentials = Suppliers.memoizeWithExpiration(this::readCredentials, Duration.ofSeconds(10));
        AwsCredentials _ = credentials.get();
    }

    @Override
    public Bytes readRange(String key, long offset, int length) throws IOException {
        try (SharedLinkTimer.Request timedRequest = readTimer.startRequest()) {
            return client.get()
                    .getObject(
                            request -> request.bucket(config.bucket())
                                    .key(config.keyPrefix() + key)
                                    .range("bytes=" + offset + "-" + (offset + length - 1))
                                    .overrideConfiguration(override -> override.apiCallTimeout(
                                            length > MAX_SMALL_READ_BYTES ? MAX_READ_DURATION : REQUEST_TIMEOUT)),
                            (_, body) -> readBody(body, length, timedRequest));
        } catch (NoSuchKeyException exception) {
            throw new ObjectDamageException(key, "is missing");
        } catch (RuntimeException exception) {
            if (exception instanceof AwsServiceException refusal && refusal.statusCode() == RANGE_NOT_SATISFIABLE) {
                return Bytes.EMPTY;
            }
            throw createFailure("GET", exception);
        }
    }

    @Override
    public void putObject(String key, long sizeBytes, Bytes md5, Supplier<InputStream> content) throws IOException {
        try {
            if (sizeBytes > (hasUploadTimedOut ? uploadLimits.partBytes() : uploadLimits.maxSingleBytes())) {
                uploadParts(config.keyPrefix() + key, sizeBytes, content);
                return;
            }
            uploadClient
                    .get()
                    .putObject(
                            request -> request.bucket(config.bucket())
                                    .key(config.keyPrefix() + key)
                                    .contentMD5(Base64.getEncoder().encodeToString(md5.toByteArray()))
                                    .overrideConfiguration(override ->
                                            override.apiCallTimeout(uploadLimits.computeTimeout(sizeBytes))),
                            RequestBody.fromContentProvider(content::get, sizeBytes, "application/zstd"));
        } catch (RuntimeException exception) {
            if (exception instanceof ApiCallTimeoutException) {
                hasUploadTimedOut = true;
            }
            throw createFailure("PUT", exception);
        }
    }

    @Override
    public List<String> listNames(String prefix) throws IOException {
        String fullPrefix = config.keyPrefix() + prefix;
        List<String> keys = new ArrayList<>();
        int pageCount = 0;
        try {
            for (ListObjectsV2Response page : client.get()
                    .listObjectsV2Paginator(request ->
                            request.bucket(config.bucket()).prefix(fullPrefix).delimiter("/"))) {
                // The SDK decodes an empty body as a page without fields, and ends the listing at any page without a
                // token.
                if (page.isTruncated() == null
                        || (page.isTruncated() && Strings.isNullOrEmpty(page.nextContinuationToken()))) {
                    throw new IOException("LIST at archive_url=" + this + " failed: a page of prefix=" + fullPrefix
                            + " has neither IsTruncated=false nor a continuation token");
                }
                page.contents().forEach(object -> keys.add(object.key()));
                page.commonPrefixes().forEach(common -> keys.add(common.prefix()));
                if (keys.size() > MAX_LISTED_COUNT || ++pageCount > MAX_PAGE_COUNT) {
                    throw new IOException("the listing of prefix=" + fullPrefix + " exceeds maxNameCount="
                            + MAX_LISTED_COUNT + " or maxPageCount=" + MAX_PAGE_COUNT);
                }
            }
            return keys.stream()
                    .filter(key -> key.startsWith(fullPrefix))
                    .map(key -> key.substring(fullPrefix.length()).replace("/", ""))
                    .toList();
        } catch (RuntimeException exception) {
            throw createFailure("LIST", exception);
        }
    }

    @Override
    public String toString() {
        return config.formatUrl();
    }

    private static Bytes readBody(AbortableInputStream body, int length, SharedLinkTimer.Request timedRequest)
            throws IOException {
        // The last byte detects a response that ignores the range.
        byte[] content = new byte[length + 1];
        int totalBytes = 0;
        try {
            for (int readBytes; (readBytes = body.read(content, totalBytes, content.length - totalBytes)) >= 0; ) {
                totalBytes += readBytes;
                if (totalBytes > length) {
                    throw new IOException("the response exceeds the requested length=" + length);
                }
                timedRequest.checkTimeout();
            }
        } catch (IOException exception) {
            body.abort();
            throw exception;
        }
        return Bytes.wrap(content).slice(0, totalBytes);
    }

    /** The object appears only when its last part is stored. */
    @SuppressWarnings("deprecation")
    private void uploadParts(String fullKey, long sizeBytes, Supplier<InputStream> content) throws IOException {
        S3Client s3 = uploadClient.get();
        String uploadId = s3.createMultipartUpload(
                        request -> request.bucket(config.bucket()).key(fullKey).contentType("application/zstd"))
                .uploadId();
        try (InputStream input = content.get()) {
            List<CompletedPart> parts = new ArrayList<>();
            for (long offset = 0; offset < sizeBytes; offset += uploadLimits.partBytes()) {
                byte[] part = new byte[(int) Math.min(uploadLimits.partBytes(), sizeBytes - offset)];
                ByteStreams.readFully(input, part);
                int partNumber = parts.size() + 1;
                String tag = s3.uploadPart(
                                request -> request.bucket(config.bucket())
                                        .key(fullKey)
                                        .uploadId(uploadId)
                                        .partNumber(partNumber)
                                        .contentMD5(Base64.getEncoder()
                                                .encodeToString(Hashing.md5()
                                                        .hashBytes(part)
                                                        .asBytes()))
                                        .overrideConfiguration(override ->
                                                override.apiCallTimeout(uploadLimits.computeTimeout(part.length))),
                                RequestBody.fromBytes(part))
                        .eTag();
                parts.add(
                        CompletedPart.builder().partNumber(partNumber).eTag(tag).build());
            }
            s3.completeMultipartUpload(request -> request.bucket(config.bucket())
                    .key(fullKey)
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(parts))
                    .overrideConfiguration(
                            override -> override.apiCallTimeout(uploadLimits.computeTimeout(sizeBytes))));
        } catch (IOException | RuntimeException exception) {
            try {
                client.get()
                        .abortMultipartUpload(request ->
                                request.bucket(config.bucket()).key(fullKey).uploadId(uploadId));
            } catch (RuntimeException abortFailure) {
                exception.addSuppressed(abortFailure);
            }
            throw exception;
        }
    }

    private S3Client createClient(Duration timeout) {
        return S3Client.builder()
                .endpointOverride(config.endpoint())
                .region(Region.of(config.region()))
                .credentialsProvider(credentials::get)
                .defaultsMode(DefaultsMode.STANDARD)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .crossRegionAccessEnabled(false)
                .disableS3ExpressSessionAuth(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(
                        service -> service.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
                .overrideConfiguration(override -> override.defaultProfileFile(
                                ProfileFile.aggregator().build())
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .build())
                        .apiCallTimeout(timeout))
                .httpClient(UrlConnectionHttpClient.create(uri -> openConnection(uri, timeout)))
                .build();
    }

    private HttpURLConnection openConnection(URI uri, Duration readTimeout) {
        URI endpoint = config.endpoint();
        try {
            if (!uri.getScheme().equals(endpoint.getScheme())
                    || !uri.getHost().equals(endpoint.getHost())
                    || findPort(uri) != findPort(endpoint)) {
                throw new IOException("host=" + uri.getHost() + " is not that of archive_url");
            }
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            if (connection instanceof HttpsURLConnection secureConnection) {
                secureConnection.setSSLSocketFactory(socketFactory.get());
            }
            connection.setInstanceFollowRedirects(false);
            connection.setConnectTimeout((int) REQUEST_TIMEOUT.toMillis());
            connection.setReadTimeout((int) readTimeout.toMillis());
            return connection;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static int findPort(URI uri) throws IOException {
        return uri.getPort() >= 0 ? uri.getPort() : uri.toURL().getDefaultPort();
    }

    private AwsCredentials readCredentials() {
        TextFiles.findPermissionError(config.credentialsFile()).ifPresent(error -> {
            throw new ConfigException(config.credentialsFile(), error);
        });
        ConfigFile file = ConfigFile.read(config.credentialsFile());
        String accessKeyId = readSecret(file, "access_key_id");
        String secretAccessKey = readSecret(file, "secret_access_key");
        file.rejectUnknownKeys();
        return AwsBasicCredentials.create(accessKeyId, secretAccessKey);
    }

    private static String readSecret(ConfigFile file, String key) {
        if (file.getString(key).isBlank()) {
            throw file.createError(key, "is empty");
        }
        return file.getString(key);
    }

    /** Omits the request ID, so that a repeated failure has the same message and is logged once. */
    private IOException createFailure(String operation, RuntimeException cause) {
        String problem = cause instanceof AwsServiceException refusal
                ? "status=" + refusal.statusCode() + ", errorCode="
                        + String.valueOf(refusal.awsErrorDetails().errorCode()).replaceAll("\\W", "")
                : cause.getMessage();
        return new IOException(operation + " at archive_url=" + this + " failed: " + problem, cause);
    }
}
