package com.lumendome.s3;

import com.lumendome.config.StoreSpec.Bucket;
import com.lumendome.keys.Keys;
import java.time.Duration;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Sets the SDK up from the cluster file and the keys folder alone. It talks to that endpoint and no
 * other: not to a proxy, an instance metadata service, or whatever the user's own profile names.
 */
public final class S3Clients {
  /**
   * As many as an origin has threads for its storage, and as many for the HLS that it is sending.
   */
  private static final int CONNECTIONS = 8_192;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STALL = Duration.ofSeconds(10);

  /** With the pauses below, 14 attempts last about 30 s. */
  private static final int PATIENT_ATTEMPTS = 14;

  private static final BackoffStrategy PATIENT_PAUSES =
      BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(100), Duration.ofSeconds(5));

  /** A site asks elsewhere after 2 s. */
  private static final int QUICK_ATTEMPTS = 3;

  private static final BackoffStrategy QUICK_PAUSES =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(100), Duration.ofMillis(400));

  /** For a request in a mass delete, which slows down to the rate that the store allows. */
  static final SdkPlugin SIT_OUT_THROTTLING =
      client ->
          client.overrideConfiguration(
              client.overrideConfiguration().toBuilder().retryStrategy(retries(true)).build());

  private S3Clients() {}

  /** A patient client sits out a store that throttles, or is away, for half a minute. */
  public static S3Client of(Bucket bucket, Keys keys, boolean patient) {
    return builder(bucket, keys, patient).httpClientBuilder(http()).build();
  }

  /** Lacks only its HTTP client. */
  static S3ClientBuilder builder(Bucket bucket, Keys keys, boolean patient) {
    // Fails now, with advice, if the file is missing or wrong.
    credentials(keys);
    return S3Client.builder()
        .endpointOverride(bucket.endpoint())
        .region(Region.of(bucket.region()))
        // Read for each request, so that a replaced file counts at once.
        .credentialsProvider(() -> credentials(keys))
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            c ->
                c.defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(retries(patient)))
        // The environment may ask for these, and the SDK then refuses any endpoint that it is
        // given.
        .dualstackEnabled(false)
        .fipsEnabled(false)
        .forcePathStyle(!bucket.nameInHost())
        // Not every compatible store knows the newer checksums. Uploads carry an MD5.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(c -> c.chunkedEncodingEnabled(false));
  }

  static Apache5HttpClient.Builder http() {
    return Apache5HttpClient.builder()
        .maxConnections(CONNECTIONS)
        .connectionTimeout(CONNECT_TIMEOUT)
        .socketTimeout(STALL)
        .expectContinueEnabled(false)
        .proxyConfiguration(
            ProxyConfiguration.builder()
                .useEnvironmentVariableValues(false)
                .useSystemPropertyValues(false)
                .build());
  }

  private static RetryStrategy retries(boolean patient) {
    BackoffStrategy pauses = patient ? PATIENT_PAUSES : QUICK_PAUSES;
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(patient ? PATIENT_ATTEMPTS : QUICK_ATTEMPTS)
        .backoffStrategy(pauses)
        .throttlingBackoffStrategy(pauses)
        .circuitBreakerEnabled(!patient)
        .build();
  }

  static AwsCredentials credentials(Keys keys) {
    Keys.StoreKey key = keys.storeKey();
    return AwsBasicCredentials.create(key.id(), key.secret());
  }
}
