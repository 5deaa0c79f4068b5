/** The folders and files that hold shows. */
@NullMarked
package com.lumendome.origin.storage;

import org.jspecify.annotations.NullMarked;
