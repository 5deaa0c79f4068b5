package com.lumendome.s3;

import com.lumendome.config.StoreSpec.Bucket;
import com.lumendome.keys.Keys;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * The first try of a GET, with only the SDK's signer and its HTTP client. A cold site causes ten
 * thousand a second, and the SDK's whole client takes three times the CPU for each. That is left
 * with what it is good for: to try again, and to tell why a store refuses. See
 * journal/origin-bundles.md.
 */
final class SignedGets {
  private static final long KEY_LIFE_NS = 1_000_000_000;

  private record Key(AwsCredentials credentials, long readAtNs) {}

  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final SdkHttpClient http;
  private final Keys keys;
  private final String region;

  /** Of the bucket's own URL. */
  private final SdkHttpRequest top;

  private volatile Key key;

  SignedGets(Bucket bucket, Keys keys, SdkHttpClient http) {
    this.http = http;
    this.keys = keys;
    region = bucket.region();
    top = SdkHttpRequest.builder().method(SdkHttpMethod.GET).uri(urlOf(bucket)).build();
    key = readKey();
  }

  /** By the SDK's own rules, so that both ways lead to one host. */
  private static URI urlOf(Bucket bucket) {
    return S3EndpointProvider.defaultProvider()
        .resolveEndpoint(
            to ->
                to.endpoint(bucket.endpoint().toString())
                    .region(Region.of(bucket.region()))
                    .bucket(bucket.name())
                    .forcePathStyle(!bucket.nameInHost()))
        .join()
        .endpointUrl()
        .toUri();
  }

  /** Empty unless the store has begun to send the object. A key needs no escaping. */
  Optional<ResponseInputStream<GetObjectResponse>> get(String objectKey, String rangeHeader) {
    SdkHttpRequest.Builder request =
        top.toBuilder().encodedPath(top.encodedPath() + "/" + objectKey);
    if (!rangeHeader.isEmpty()) {
      request.putHeader("Range", rangeHeader);
    }
    try {
      return bodyOf(
          http.prepareRequest(HttpExecuteRequest.builder().request(signed(request)).build())
              .call());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private SdkHttpRequest signed(SdkHttpRequest.Builder request) {
    if (System.nanoTime() - key.readAtNs > KEY_LIFE_NS) {
      key = readKey();
    }
    return signer
        .sign(
            r ->
                r.identity(key.credentials)
                    .request(request.build())
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
        .request();
  }

  private static Optional<ResponseInputStream<GetObjectResponse>> bodyOf(
      HttpExecuteResponse answer) {
    SdkHttpResponse head = answer.httpResponse();
    Optional<String> length = head.firstMatchingHeader("Content-Length");
    if (!head.isSuccessful() || length.isEmpty()) {
      answer.responseBody().ifPresent(body -> body.abort());
      return Optional.empty();
    }
    GetObjectResponse facts =
        GetObjectResponse.builder()
            .contentLength(Long.parseLong(length.get()))
            .contentRange(head.firstMatchingHeader("Content-Range").orElse(null))
            .build();
    return answer.responseBody().map(body -> new ResponseInputStream<>(facts, body, Duration.ZERO));
  }

  private Key readKey() {
    return new Key(S3Clients.credentials(keys), System.nanoTime());
  }
}
