package com.lumendome.lab.run;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.lumendome.lab.report.ReportJson;
import com.lumendome.lab.run.meters.MachineUse;
import com.lumendome.lab.scenario.Fault;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * What one of a run's separate machines saw.
 *
 * @param running its nodes that ran at the end
 * @param use of the whole machine, while viewers played
 */
record MachineFacts(Performance.Seen seen, List<String> running, MachineUse use) {
  static final String FILE = "machine.json";

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  private interface NamedByKind {}

  private static final JsonMapper MAPPER =
      ReportJson.MAPPER.rebuild().addMixIn(Fault.class, NamedByKind.class).build();

  static MachineFacts read(Path folder) {
    return MAPPER.readValue(folder.resolve(FILE), MachineFacts.class);
  }

  void write(Path folder) {
    MAPPER.writeValue(folder.resolve(FILE), this);
  }
}
