package com.lumendome.store;

import com.lumendome.node.config.StoreSpec.Bucket;
import com.lumendome.node.keys.Keys;
import java.time.Duration;
import java.util.List;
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
import software.amazon.awssdk.retries.DefaultRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Sets the SDK up from the cluster file and the keys folder alone. It talks to that endpoint and no
 * other: not to a proxy, an instance metadata service, or whatever the user's own profile names.
 */
final class S3Clients {
  /** As many as an origin has threads for its storage. */
  private static final int CONNECTIONS = 4_096;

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

  /** For a request that is tried again only if the store has said that it did not carry it out. */
  static final SdkPlugin RETRY_IF_TURNED_AWAY =
      client ->
          client.overrideConfiguration(
              client.overrideConfiguration().toBuilder()
                  .retryStrategy(
                      DefaultRetryStrategy.standardStrategyBuilder()
                          .useClientDefaults(false)
                          .maxAttempts(QUICK_ATTEMPTS)
                          .backoffStrategy(QUICK_PAUSES)
                          .throttlingBackoffStrategy(QUICK_PAUSES)
                          .circuitBreakerEnabled(false)
                          .retryOnException(
                              e ->
                                  e instanceof S3Exception refusal
                                      && List.of(429, 500, 503).contains(refusal.statusCode()))
                          .build())
                  .build());

  private S3Clients() {}

  /** A patient client sits out a store that throttles, or is away, for half a minute. */
  static S3Client of(Bucket bucket, Keys keys, boolean patient) {
    BackoffStrategy pauses = patient ? PATIENT_PAUSES : QUICK_PAUSES;
    RetryStrategy retries =
        AwsRetryStrategy.standardRetryStrategy().toBuilder()
            .maxAttempts(patient ? PATIENT_ATTEMPTS : QUICK_ATTEMPTS)
            .backoffStrategy(pauses)
            .throttlingBackoffStrategy(pauses)
            .circuitBreakerEnabled(!patient)
            .build();
    // Fails now, with advice, if the file is missing or wrong.
    credentials(keys);
    return S3Client.builder()
        .endpointOverride(bucket.endpoint())
        .region(Region.of(bucket.region()))
        // Read for each request, so that a replaced file counts at once.
        .credentialsProvider(() -> credentials(keys))
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            c -> c.defaultProfileFile(ProfileFile.aggregator().build()).retryStrategy(retries))
        // The environment may ask for these, and the SDK then refuses any endpoint that it is
        // given.
        .dualstackEnabled(false)
        .fipsEnabled(false)
        .forcePathStyle(!bucket.nameInHost())
        // Not every compatible store knows the newer checksums. Uploads carry an MD5.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(c -> c.chunkedEncodingEnabled(false))
        .httpClientBuilder(
            Apache5HttpClient.builder()
                .maxConnections(CONNECTIONS)
                .connectionTimeout(CONNECT_TIMEOUT)
                .socketTimeout(STALL)
                .expectContinueEnabled(false)
                .proxyConfiguration(
                    ProxyConfiguration.builder()
                        .useEnvironmentVariableValues(false)
                        .useSystemPropertyValues(false)
                        .build()))
        .build();
  }

  private static AwsCredentials credentials(Keys keys) {
    Keys.StoreKey key = keys.storeKey();
    return AwsBasicCredentials.create(key.id(), key.secret());
  }
}
