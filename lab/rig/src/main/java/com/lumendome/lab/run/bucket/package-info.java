/** A real S3 server for a run, and how shows get into it. */
@NullMarked
package com.lumendome.lab.run.bucket;

import org.jspecify.annotations.NullMarked;
