package com.lumendome.edge.site;

/**
 * What has become of viewers' trace chunks since a site's start.
 *
 * @param deferred those that their players were told to send again
 * @param waiting those that have no answer yet
 */
public record UploadCounts(long saved, long deferred, int waiting) {}
