/** Shows in S3-compatible storage: uploading them, and an origin's access to them. */
@NullMarked
package com.lumendome.s3;

import org.jspecify.annotations.NullMarked;
