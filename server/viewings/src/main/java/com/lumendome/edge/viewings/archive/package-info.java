/** The records of viewings, and their files. */
@NullMarked
package com.lumendome.edge.viewings.archive;

import org.jspecify.annotations.NullMarked;
