package com.lumendome.node.tickets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.node.Causes;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.files.AtomicFiles;
import com.lumendome.node.keys.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest {@link Receipt} of each viewer that was revoked from this machine, kept with the
 * operator's keys under a digest of the name. Revocations and sales work without it.
 */
public record ReceiptLog(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptLog.class);

  public static ReceiptLog of(ClusterFile cluster) {
    return new ReceiptLog(new Keys(cluster.settings().keys()).receiptFolder());
  }

  public Optional<Receipt> latest(String viewer) {
    Path file = fileOf(viewer);
    try {
      return Files.exists(file)
          ? Optional.of(Receipt.parse(viewer, Files.readString(file).strip()))
          : Optional.empty();
    } catch (IOException | BadInputException e) {
      LOG.warn("{} cannot be used: {}", file, Causes.describe(e));
      return Optional.empty();
    }
  }

  public void add(Receipt receipt) {
    try {
      AtomicFiles.writePrivate(fileOf(receipt.viewer()), (receipt.text() + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      LOG.warn("the receipt cannot be kept in {}: {}", folder, Causes.describe(e));
    }
  }

  private Path fileOf(String viewer) {
    return folder.resolve(AccessRules.revocationKey(viewer));
  }
}
