package com.lumendome.edge.site.lease;

import com.lumendome.edge.site.lease.SliceMessage.Candidacy;
import com.lumendome.edge.site.lease.SliceMessage.Holding;
import com.lumendome.edge.site.lease.SliceMessage.Lease;
import com.lumendome.edge.site.lease.SliceMessage.Report;
import com.lumendome.edge.site.link.LinkDemand;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The bytes of a {@link SliceMessage}: a tag, its kind, and its fields in order. */
final class SliceCodec {
  private static final byte TAG = 'L';
  private static final byte REPORT = 1;
  private static final byte LEASE = 2;

  /** Far above any link or price, and so low that no sum of them overflows. */
  private static final double MAX_RATE = 1e18;

  private SliceCodec() {}

  static boolean handles(byte[] message) {
    return message.length > 0 && message[0] == TAG;
  }

  static byte[] encode(SliceMessage message) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(128);
    try (DataOutputStream out = new DataOutputStream(bytes)) {
      out.writeByte(TAG);
      switch (message) {
        case Report report -> write(report, out);
        case Lease lease -> write(lease, out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Null if it is cut short or of an unknown kind. Bytes after its last field are ignored. */
  static @Nullable SliceMessage decode(byte[] message) {
    try (DataInputStream in =
        new DataInputStream(new ByteArrayInputStream(message, 1, message.length))) {
      return switch (in.readByte()) {
        case REPORT -> report(in);
        case LEASE ->
            new Lease(
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                rate(in),
                rate(in),
                in.readBoolean());
        default -> null;
      };
    } catch (IOException _) {
      return null;
    }
  }

  private static void write(Lease lease, DataOutputStream out) throws IOException {
    out.writeByte(LEASE);
    out.writeLong(lease.keeper());
    out.writeLong(lease.holder());
    out.writeLong(lease.issuedUs());
    out.writeLong(lease.echoUs());
    out.writeLong(lease.lifeUs());
    out.writeDouble(lease.rate());
    out.writeDouble(lease.floor());
    out.writeBoolean(lease.seated());
  }

  private static void write(Report report, DataOutputStream out) throws IOException {
    out.writeByte(REPORT);
    out.writeLong(report.incarnation());
    out.writeLong(report.sentUs());
    out.writeLong(report.holding().echoUs());
    out.writeLong(report.holding().keeper());
    out.writeLong(report.holding().issuedUs());
    out.writeBoolean(report.holding().lends());
    out.writeDouble(report.holding().floor());
    out.writeBoolean(report.candidacy().reachesRegistrars());
    out.writeBoolean(report.candidacy().seated());
    out.writeLong(report.candidacy().keeperRank());
    out.writeInt(report.demand().viewers());
    out.writeDouble(report.demand().baseBytesPerSecond());
    out.writeDouble(report.demand().price());
    out.writeDouble(report.link());
    out.writeByte(report.floors().size());
    for (Map.Entry<String, Double> floor : report.floors().entrySet()) {
      out.writeUTF(floor.getKey());
      out.writeDouble(floor.getValue());
    }
    out.writeDouble(report.floorShare());
  }

  private static Report report(DataInputStream in) throws IOException {
    long incarnation = in.readLong();
    long sentUs = in.readLong();
    Holding holding =
        new Holding(in.readLong(), in.readLong(), in.readLong(), in.readBoolean(), rate(in));
    Candidacy candidacy = new Candidacy(in.readBoolean(), in.readBoolean(), in.readLong());
    LinkDemand demand = new LinkDemand(in.readInt(), rate(in), rate(in));
    double link = rate(in);
    Map<String, Double> floors = floors(in);
    // A report of 0.6.0 ends here.
    double floorShare = in.available() > 0 ? rate(in) : LinkTerms.leastFloorShare(floors.size());
    return new Report(incarnation, sentUs, holding, candidacy, demand, link, floors, floorShare);
  }

  private static Map<String, Double> floors(DataInputStream in) throws IOException {
    Map<String, Double> floors = new TreeMap<>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      floors.put(in.readUTF(), rate(in));
    }
    return floors;
  }

  private static double rate(DataInputStream in) throws IOException {
    double rate = in.readDouble();
    if (Double.compare(rate, 0) < 0 || Double.compare(rate, MAX_RATE) > 0) {
      throw new IOException(rate + " is no rate");
    }
    return rate;
  }
}
