package com.lumendome.traces.server;

import com.lumendome.host.Json;
import java.util.List;

/**
 * What a store says when it has synced a delete.
 *
 * @param chunks how many of them the store held just before
 * @param groups those that may hold traces, by the store's map
 */
public record DeleteAnswer(long chunks, List<String> groups) {
  public DeleteAnswer {
    Json.requirePresent(groups);
  }
}
