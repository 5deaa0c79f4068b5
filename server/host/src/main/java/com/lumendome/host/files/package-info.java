/** Files and folders, replaced and removed safely. */
@NullMarked
package com.lumendome.host.files;

import org.jspecify.annotations.NullMarked;
